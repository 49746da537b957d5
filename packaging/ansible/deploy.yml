---
- name: Start the stopped hosts, and find the quarantined ones
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Wake
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: wake
    - name: Ask
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: accused

- name: Publish the signed manifests to the others that are running
  hosts: all:!qmesh_accused:!qmesh_silent
  become: true
  gather_facts: false
  tasks:
    - name: Distribute
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: distribute

# Only a running host can judge a new key or a move. A new host that starts with a refused manifest gets no links.
- name: Give them to those that do not answer, and start them
  hosts: all:!qmesh_accused:!qmesh_answering
  become: true
  gather_facts: false
  tasks:
    # A host that is cut off cannot check, and refuses. It may need the new host to get its link back.
    - name: Go no further than most of the running hosts have
      vars:
        qmesh_asked: "{{ groups.qmesh_answering | default([]) | difference(groups.qmesh_accused | default([])) | map('extract', hostvars) | list }}"
      ansible.builtin.set_fact:
        qmesh_up_to: "{{ (qmesh_asked | map(attribute='qmesh_taken', default=0) | map('int') | sort)[(qmesh_asked | length - 1) // 2] }}"
      when: qmesh_asked | length > 0
    - name: Require that they took any
      ansible.builtin.assert:
        that: qmesh_up_to | default(1) | int > 0
        fail_msg: "{{ inventory_hostname }} gets no manifest that most running hosts have not taken"
        quiet: true
    - name: Distribute
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: distribute

# A quarantined host would accept and spread a manifest that rotates its key, which the others refuse.
- name: Give them to the quarantined hosts, if no other has refused
  hosts: all:!qmesh_trusted
  become: true
  gather_facts: false
  tasks:
    - name: Require that the others took them
      ansible.builtin.assert:
        that: groups.qmesh_trusted | default([]) | map('extract', hostvars) | rejectattr('qmesh_given', 'defined') | list | length == 0
        fail_msg: "{{ inventory_hostname }} is quarantined, and gets no manifest that another host has not taken"
        quiet: true
    - name: Distribute
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: distribute

- name: Check that each host can vote
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Confirm
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: confirm
