---
- name: Give each gateway the file that the office has made for it
  hosts: all
  become: true
  gather_facts: false
  tasks:
    - name: Deploy
      ansible.builtin.import_role:
        name: qmesh
        tasks_from: gateways
